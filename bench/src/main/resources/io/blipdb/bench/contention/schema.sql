DROP TABLE IF EXISTS hot_probes, hot_payments, hot_bookings, hot_orders, hot_seats, hot_events;
CREATE TABLE hot_events (
  id INT NOT NULL PRIMARY KEY,
  capacity INT NOT NULL,
  remaining INT NOT NULL
);
CREATE TABLE hot_seats (
  id INT NOT NULL PRIMARY KEY,
  event_id INT NOT NULL,
  status ENUM('free','sold') NOT NULL DEFAULT 'free',
  buyer_id BIGINT NULL,
  KEY hot_seats_by_status (event_id, status, id)
);
CREATE TABLE hot_orders (
  buyer_id BIGINT NOT NULL PRIMARY KEY,
  event_id INT NOT NULL,
  FOREIGN KEY (event_id) REFERENCES hot_events (id)
);
CREATE TABLE hot_bookings (
  id BIGINT NOT NULL AUTO_INCREMENT PRIMARY KEY,
  event_id INT NOT NULL,
  buyer_id BIGINT NOT NULL,
  KEY hot_bookings_by_buyer (buyer_id),
  FOREIGN KEY (event_id) REFERENCES hot_events (id)
);
CREATE TABLE hot_payments (
  id BIGINT NOT NULL AUTO_INCREMENT PRIMARY KEY,
  booking_id BIGINT NOT NULL,
  amount INT NOT NULL,
  FOREIGN KEY (booking_id) REFERENCES hot_bookings (id)
);
CREATE TABLE hot_probes (
  id INT NOT NULL PRIMARY KEY,
  version BIGINT NOT NULL
);
