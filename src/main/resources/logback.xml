<configuration>
  <!-- Standard output is for results. Commands log only warnings; nodes set the level to INFO. -->
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="ringwatch.tools.warmup.OffTheRecord"/>
    <encoder><pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level [%thread] %logger{0}: %msg%n</pattern></encoder>
  </appender>
  <logger name="ringwatch" level="${ringwatch.log.level:-WARN}"/>
  <!-- Ratis warns of every append that a starting member turns away. -->
  <logger name="org.apache.ratis" level="ERROR"/>
  <!-- It warns of every failed attempt to connect. The exporter reports an outage itself. -->
  <logger name="org.apache.kafka" level="ERROR"/>
  <!-- It warns on a host with only a loopback interface, though random ids for channels serve as well. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <root level="WARN"><appender-ref ref="stderr"/></root>
</configuration>
