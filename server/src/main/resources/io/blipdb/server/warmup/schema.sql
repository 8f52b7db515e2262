CREATE TABLE documents (
  id BIGINT NOT NULL PRIMARY KEY,
  name VARCHAR(40) NOT NULL UNIQUE,
  owner_id INT NOT NULL DEFAULT 0,
  state ENUM('draft', 'final') NOT NULL DEFAULT 'draft',
  amount DECIMAL(12, 2) NOT NULL,
  body VARCHAR(1000) NOT NULL,
  changed_at DATETIME(6) NULL,
  KEY (owner_id)
);
CREATE TABLE items (
  list_id INT NOT NULL,
  position INT NOT NULL,
  label CHAR(60) NOT NULL DEFAULT '',
  state ENUM('open', 'closed') NOT NULL DEFAULT 'open',
  amount DECIMAL(12, 2) NOT NULL DEFAULT 1.5,
  quantity INT NOT NULL DEFAULT 0,
  document_id BIGINT NULL,
  PRIMARY KEY (list_id, position)
);
CREATE TABLE notes (
  id BIGINT NOT NULL AUTO_INCREMENT PRIMARY KEY,
  document_id BIGINT NOT NULL,
  body TEXT,
  created_at TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP,
  KEY (document_id)
);
