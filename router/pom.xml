<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.blipdb</groupId>
    <artifactId>blipdb</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>blipdb-router</artifactId>
  <description>The router, which moves client sessions between nodes, and the protocol of its channels.</description>
  <dependencies>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
  </dependencies>
</project>
