<?xml version="1.0" encoding="UTF-8"?>
<!-- The server archive. bin/lockstep depends on this layout. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <formats><format>tar.gz</format></formats>

  <dependencySets>
    <dependencySet>
      <outputDirectory>lib/client</outputDirectory>
      <includes>
        <include>lockstep:lockstep-common</include>
        <include>lockstep:lockstep-client</include>
        <include>io.netty:*</include>
        <include>org.clojure:*</include>
        <include>org.jspecify:*</include>
        <include>org.ow2.asm:*</include>
      </includes>
    </dependencySet>
    <dependencySet>
      <outputDirectory>lib/server</outputDirectory>
      <excludes>
        <exclude>lockstep:lockstep-common</exclude>
        <exclude>lockstep:lockstep-client</exclude>
        <exclude>io.netty:*</exclude>
        <exclude>org.clojure:*</exclude>
        <exclude>org.jspecify:*</exclude>
        <exclude>org.ow2.asm:*</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>

  <files>
    <file>
      <source>../bin/lockstep</source>
      <outputDirectory>bin</outputDirectory>
      <fileMode>0755</fileMode>
    </file>
    <file>
      <source>src/main/resources/lockstep/local/server.jvm-options</source>
      <outputDirectory>conf</outputDirectory>
    </file>
    <file><source>../README.md</source></file>
    <file><source>../CHANGELOG.md</source></file>
    <file><source>../LICENSE</source></file>
  </files>

  <fileSets>
    <fileSet>
      <directory>src/archive/conf</directory>
      <outputDirectory>conf</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>../docs</directory>
      <outputDirectory>docs</outputDirectory>
    </fileSet>
    <fileSet>
      <directory>../examples</directory>
      <outputDirectory>examples</outputDirectory>
      <includes>
        <include>README.md</include>
        <include>src/main/**</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
