DROP TABLE IF EXISTS tpcc_warehouse, tpcc_district, tpcc_customer, tpcc_history, tpcc_new_order, tpcc_order,
    tpcc_order_line, tpcc_item, tpcc_stock, app_user, app_product, app_cart, app_number;
CREATE TABLE tpcc_warehouse (w INT PRIMARY KEY, name VARCHAR(10), tax DECIMAL(4, 4), ytd DECIMAL(14, 2));
CREATE TABLE tpcc_district (w INT, d INT, name VARCHAR(10), tax DECIMAL(4, 4), ytd DECIMAL(14, 2), next_o INT,
    PRIMARY KEY (w, d));
CREATE TABLE tpcc_customer (w INT, d INT, c INT, last VARCHAR(16), discount DECIMAL(4, 4), balance DECIMAL(14, 2),
    payment_count INT, delivery_count INT, PRIMARY KEY (w, d, c), KEY (w, d, last));
CREATE TABLE tpcc_history (w INT, d INT, c INT, created DATETIME, amount DECIMAL(6, 2));
CREATE TABLE tpcc_new_order (w INT, d INT, o INT, PRIMARY KEY (w, d, o));
CREATE TABLE tpcc_order (w INT, d INT, o INT, c INT, created DATETIME, carrier INT, line_count INT,
    PRIMARY KEY (w, d, o), KEY (w, d, c, o));
CREATE TABLE tpcc_order_line (w INT, d INT, o INT, number INT, i INT, supply_w INT, delivered DATETIME, quantity INT,
    amount DECIMAL(6, 2), PRIMARY KEY (w, d, o, number));
CREATE TABLE tpcc_item (i INT PRIMARY KEY, name VARCHAR(24), price DECIMAL(5, 2));
CREATE TABLE tpcc_stock (w INT, i INT, quantity INT, ytd INT, order_count INT, PRIMARY KEY (w, i));
CREATE TABLE app_user (id CHAR(36) PRIMARY KEY, realm INT, email VARCHAR(80), KEY (realm));
CREATE TABLE app_product (id INT PRIMARY KEY, price INT, stock BIGINT);
CREATE TABLE app_cart (id INT PRIMARY KEY, total BIGINT);
CREATE TABLE app_number (n INT PRIMARY KEY);
