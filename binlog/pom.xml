<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.blipdb</groupId>
    <artifactId>blipdb</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>blipdb-binlog</artifactId>
  <description>The binary log of the cluster, and the follower of an external source.</description>
  <dependencies>
    <dependency>
      <groupId>io.blipdb</groupId>
      <artifactId>blipdb-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.debezium</groupId>
      <artifactId>mysql-binlog-connector-java</artifactId>
    </dependency>
  </dependencies>
</project>
