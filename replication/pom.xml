<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.blipdb</groupId>
    <artifactId>blipdb</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>blipdb-replication</artifactId>
  <description>Certified key-value transactions.</description>
  <dependencies>
    <dependency>
      <groupId>io.blipdb</groupId>
      <artifactId>blipdb-group</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.blipdb</groupId>
      <artifactId>blipdb-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-common</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
