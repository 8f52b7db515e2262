CREATE TABLE IF NOT EXISTS events (
  id INT NOT NULL PRIMARY KEY,
  name VARCHAR(100) NOT NULL,
  venue VARCHAR(100) NOT NULL,
  starts_at DATETIME NOT NULL
);
CREATE TABLE IF NOT EXISTS seats (
  event_id INT NOT NULL,
  seat_number INT NOT NULL,
  section VARCHAR(20) NOT NULL,
  price DECIMAL(8,2) NOT NULL,
  status ENUM('free','held','sold') NOT NULL DEFAULT 'free',
  booking_id BIGINT NULL,
  version INT NOT NULL DEFAULT 0,
  PRIMARY KEY (event_id, seat_number)
);
CREATE TABLE IF NOT EXISTS bookings (
  id BIGINT NOT NULL PRIMARY KEY,
  reference VARCHAR(20) NOT NULL,
  customer_id BIGINT NOT NULL,
  event_id INT NOT NULL,
  status ENUM('held','purchased','expired','refunded') NOT NULL,
  version INT NOT NULL,
  total DECIMAL(10,2) NOT NULL,
  email VARCHAR(100) NOT NULL,
  details VARCHAR(2000) NOT NULL,
  updated_at DATETIME(3) NOT NULL,
  UNIQUE KEY bookings_by_reference (reference),
  KEY bookings_by_customer (customer_id)
);
CREATE TABLE IF NOT EXISTS tickets (
  booking_id BIGINT NOT NULL,
  seat_number INT NOT NULL,
  event_id INT NOT NULL,
  barcode CHAR(32) NOT NULL,
  holder_name VARCHAR(100) NOT NULL,
  PRIMARY KEY (booking_id, seat_number)
);
CREATE TABLE IF NOT EXISTS ledger (
  id BIGINT NOT NULL AUTO_INCREMENT PRIMARY KEY,
  booking_id BIGINT NOT NULL,
  status ENUM('held','purchased','expired','refunded') NOT NULL,
  receipt VARCHAR(1000) NOT NULL,
  created_at DATETIME(3) NOT NULL,
  KEY ledger_by_booking (booking_id)
);
