<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.blipdb</groupId>
    <artifactId>blipdb</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>blipdb-program</artifactId>
  <description>The language of stored programs: its compiler and its interpreter.</description>
  <dependencies>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-annotations</artifactId>
    </dependency>
  </dependencies>
</project>
