CREATE PROCEDURE IF NOT EXISTS hot_lock_and_sell(buyer BIGINT)
BEGIN
  DECLARE units_left, unit_number INT DEFAULT 0;
  START TRANSACTION;
  SELECT remaining, capacity - remaining + 1 INTO units_left, unit_number FROM hot_events WHERE id = 1 FOR UPDATE;
  IF units_left > 0 THEN
    UPDATE hot_events SET remaining = units_left - 1 WHERE id = 1;
    INSERT INTO hot_orders (buyer_id, event_id) VALUES (buyer, 1);
  END IF;
  COMMIT;
  SELECT IF(units_left > 0, unit_number, 0);
END//
CREATE PROCEDURE IF NOT EXISTS hot_decrement_and_sell(buyer BIGINT)
BEGIN
  DECLARE sold_count INT;
  START TRANSACTION;
  UPDATE hot_events SET remaining = remaining - 1 WHERE id = 1 AND remaining >= 1;
  SET sold_count = ROW_COUNT();
  IF sold_count = 1 THEN
    INSERT INTO hot_orders (buyer_id, event_id) VALUES (buyer, 1);
  END IF;
  COMMIT;
  SELECT sold_count;
END//
