<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.blipdb</groupId>
    <artifactId>blipdb</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>blipdb-testkit</artifactId>
  <description>Simulator, fault injection, history checker and system tests.</description>
  <dependencies>
    <dependency>
      <groupId>io.blipdb</groupId>
      <artifactId>blipdb-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.blipdb</groupId>
      <artifactId>blipdb-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.google.jimfs</groupId>
      <artifactId>jimfs</artifactId>
    </dependency>
    <dependency>
      <groupId>com.mysql</groupId>
      <artifactId>mysql-connector-j</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
