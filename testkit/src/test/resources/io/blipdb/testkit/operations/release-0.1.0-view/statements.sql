-- Release 0.1.0 executed these statements, and then wrote the backup in this directory.
CREATE DATABASE shop;
CREATE TABLE shop.seat (section VARCHAR(5) PRIMARY KEY);
INSERT INTO shop.seat VALUES ('A');
CREATE VIEW shop.seat_checksum AS SELECT CRC32(CONCAT(section, 0xFF)) AS checksum FROM shop.seat;
