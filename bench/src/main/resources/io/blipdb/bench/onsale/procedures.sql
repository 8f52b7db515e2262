CREATE PROCEDURE IF NOT EXISTS hold_seats(new_id BIGINT, new_reference VARCHAR(20), new_customer_id BIGINT, event INT, new_status VARCHAR(10), new_version INT,
    new_total DECIMAL(10,2), new_email VARCHAR(100), new_details VARCHAR(2000), new_time DATETIME(3), first_seat INT, last_seat INT, new_receipt VARCHAR(1000))
BEGIN
  DECLARE free_count INT;
  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
  START TRANSACTION;
  SELECT COUNT(price) INTO free_count FROM seats WHERE event_id = event AND seat_number BETWEEN first_seat AND last_seat AND status = 'free' FOR UPDATE;
  IF free_count <= last_seat - first_seat THEN
    SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 50001, MESSAGE_TEXT = 'A seat is taken';
  END IF;
  UPDATE seats SET status = 'held', booking_id = new_id, version = version + 1 WHERE event_id = event AND seat_number BETWEEN first_seat AND last_seat;
  INSERT INTO bookings (id, reference, customer_id, event_id, status, version, total, email, details, updated_at)
    VALUES (new_id, new_reference, new_customer_id, event, new_status, new_version, new_total, new_email, new_details, new_time);
  INSERT INTO ledger (booking_id, status, receipt, created_at) VALUES (new_id, new_status, new_receipt, NOW(3));
  COMMIT;
END//
CREATE PROCEDURE IF NOT EXISTS change_booking(booking BIGINT, new_status VARCHAR(10), new_version INT, event INT, first_seat INT, last_seat INT,
    barcodes VARCHAR(1000), holder VARCHAR(100), new_receipt VARCHAR(1000))
BEGIN
  DECLARE old_version INT DEFAULT 0;
  DECLARE seat INT DEFAULT first_seat;
  DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
  START TRANSACTION;
  SELECT version INTO old_version FROM bookings WHERE id = booking FOR UPDATE;
  IF old_version < new_version - 1 THEN
    SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 50002, MESSAGE_TEXT = 'The booking has an earlier version than expected';
  ELSEIF old_version >= new_version THEN
    SIGNAL SQLSTATE '45000' SET MYSQL_ERRNO = 50003, MESSAGE_TEXT = 'The booking has a later version than expected';
  END IF;
  UPDATE seats SET status = IF(new_status = 'purchased', 'sold', 'free'), booking_id = IF(new_status = 'purchased', booking, NULL), version = version + 1
    WHERE event_id = event AND seat_number BETWEEN first_seat AND last_seat;
  UPDATE bookings SET status = new_status, version = new_version, updated_at = NOW(3) WHERE id = booking;
  IF new_status = 'purchased' THEN
    WHILE seat <= last_seat DO
      INSERT INTO tickets (booking_id, seat_number, event_id, barcode, holder_name)
        VALUES (booking, seat, event, SUBSTRING(barcodes, 32 * (seat - first_seat) + 1, 32), holder);
      SET seat = seat + 1;
    END WHILE;
  ELSEIF new_status = 'refunded' THEN
    DELETE FROM tickets WHERE booking_id = booking;
  END IF;
  INSERT INTO ledger (booking_id, status, receipt, created_at) VALUES (booking, new_status, new_receipt, NOW(3));
  COMMIT;
END//
