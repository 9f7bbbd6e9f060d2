<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lockstep</groupId>
    <artifactId>lockstep-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>lockstep-common</artifactId>
  <description>Wire protocol, transport, value codec and function bundles.</description>

  <properties>
    <process.tests>**/*ProcessTest.*, **/transport/NettyNetworkTest.*</process.tests>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.clojure</groupId>
      <artifactId>clojure</artifactId>
      <version>${clojure.version}</version>
    </dependency>
    <dependency>
      <groupId>org.ow2.asm</groupId>
      <artifactId>asm-commons</artifactId>
      <version>${asm.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
      <version>${netty.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration><excludedGroups>fuzz</excludedGroups></configuration>
          </execution>
          <execution>
            <!-- Fuzzes the frame parser, the codecs and the bundle verifier under a memory cap. -->
            <id>fuzz</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <groups>fuzz</groups>
              <argLine>-Xmx128m -XX:MaxDirectMemorySize=32m -XX:+ExitOnOutOfMemoryError</argLine>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <!-- For JVMs that refuse to load an agent at run time: -javaagent:lockstep-common.jar -->
            <manifestEntries>
              <Premain-Class>lockstep.function.Agent</Premain-Class>
              <Can-Retransform-Classes>true</Can-Retransform-Classes>
            </manifestEntries>
          </archive>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <!-- The oldest supported release, for ClientProcessTest. -->
            <id>copy-clojure-1.11</id>
            <phase>process-test-classes</phase>
            <goals><goal>copy</goal></goals>
            <configuration>
              <artifactItems>
                <artifactItem>
                  <groupId>org.clojure</groupId>
                  <artifactId>clojure</artifactId>
                  <version>${oldest-clojure.version}</version>
                  <destFileName>clojure-1.11.jar</destFileName>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
