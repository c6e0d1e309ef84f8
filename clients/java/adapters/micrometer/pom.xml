<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.github.cinderholt</groupId>
    <artifactId>meridian-adapters</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>meridian-micrometer</artifactId>
  <description>Micrometer metrics of a client</description>

  <dependencies>
    <dependency>
      <groupId>io.github.cinderholt</groupId>
      <artifactId>meridian-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-core</artifactId>
      <version>${micrometer.version}</version>
    </dependency>
  </dependencies>
</project>
