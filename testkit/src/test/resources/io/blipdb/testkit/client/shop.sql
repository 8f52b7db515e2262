SET NAMES utf8mb4;

CREATE TABLE event (
  id INT PRIMARY KEY,
  title VARCHAR(100) NOT NULL COMMENT 'shown to buyers',
  venue TEXT CHARACTER SET latin1,
  starts_at DATETIME(3),
  duration TIME,
  season YEAR,
  rating DOUBLE,
  flags BIT(8),
  tags SET('music', 'outdoor'),
  details JSON,
  poster BLOB,
  updated_at TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP
);

CREATE TABLE ticket (
  id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY,
  event_id INT NOT NULL,
  seat CHAR(4) NOT NULL,
  price DECIMAL(8, 2) NOT NULL DEFAULT 0,
  status ENUM('free', 'sold') NOT NULL DEFAULT 'free',
  tax DECIMAL(8, 2) AS (price / 5) STORED,
  UNIQUE KEY one_per_seat (event_id, seat),
  CONSTRAINT ticket_event FOREIGN KEY (event_id) REFERENCES event (id) ON DELETE CASCADE,
  CONSTRAINT positive_price CHECK (price >= 0)
);

CREATE DEFINER = root@localhost VIEW sold_ticket AS
  SELECT title, seat FROM ticket JOIN event ON event.id = event_id WHERE status = 'sold';

INSERT INTO event VALUES
  (1, 'It''s a "gala"; \\ 😀\r\n', 'Opéra', '2030-01-02 20:00:00.125', '-100:30:00', 2030, 4.5e-7, b'10100101',
   'music,outdoor', '{"doors": ["é", 2.5]}', x'00ff275c0d0a1a80c3', '2024-03-31 01:30:00');
INSERT INTO event (id, title, updated_at) VALUES (2, '', '2024-01-01');
INSERT INTO ticket (event_id, seat, price, status) VALUES (1, 'A1', 99.95, 'sold'), (1, 'A2', 10, 'free');
