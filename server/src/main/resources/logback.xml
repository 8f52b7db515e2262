<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Messages quote clients' text, which must not forge a line or control a terminal. -->
      <pattern>%date{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%message){'[\x00-\x1F\x7F-\x9F]', '?'}%n</pattern>
    </encoder>
  </appender>
  <!-- A stalled disk or pipe must not block the group's thread, so a full queue drops messages. -->
  <appender name="async" class="ch.qos.logback.classic.AsyncAppender">
    <queueSize>8192</queueSize>
    <discardingThreshold>0</discardingThreshold>
    <neverBlock>true</neverBlock>
    <appender-ref ref="stderr"/>
  </appender>
  <logger name="org.mariadb" level="OFF"/>
  <!-- It warns on a machine with only a loopback interface, although its random channel ids serve as well. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <!-- `node start` raises io.blipdb to INFO. -->
  <root level="WARN">
    <appender-ref ref="async"/>
  </root>
</configuration>
