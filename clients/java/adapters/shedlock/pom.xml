<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.github.cinderholt</groupId>
    <artifactId>meridian-adapters</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>meridian-shedlock</artifactId>
  <description>A lock provider for ShedLock</description>

  <dependencies>
    <dependency>
      <groupId>io.github.cinderholt</groupId>
      <artifactId>meridian-locks</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>net.javacrumbs.shedlock</groupId>
      <artifactId>shedlock-core</artifactId>
      <version>${shedlock.version}</version>
    </dependency>
  </dependencies>
</project>
