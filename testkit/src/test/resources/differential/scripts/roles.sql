CREATE ROLE reader, 'writer'@'%'
CREATE ROLE reader
GRANT SELECT ON shop.* TO reader
CREATE USER clerk DEFAULT ROLE reader
GRANT writer TO clerk WITH ADMIN OPTION
GRANT absent TO clerk
GRANT reader TO writer
GRANT writer TO reader
SET DEFAULT ROLE ALL TO clerk
ALTER USER clerk DEFAULT ROLE NONE
SET DEFAULT ROLE writer TO reader
SET ROLE reader
SHOW GRANTS FOR clerk
REVOKE reader FROM clerk
DROP ROLE writer
SHOW GRANTS FOR clerk
DROP ROLE IF EXISTS reader, writer
DROP USER clerk
