<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>lockstep</groupId>
    <artifactId>lockstep-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>lockstep-harness</artifactId>
  <description>Simulator, fault injection, history checkers and benchmarks.</description>

  <properties>
    <jmh.version>1.37</jmh.version>
    <simulation.tests>**/*SimulationTest.*, lockstep/simulation/**/*Test.*</simulation.tests>
    <process.tests>
      **/*ProcessTest.*, lockstep/async/**/*Test.*, lockstep/benchmark/*Test.*, lockstep/benchmark/delay/*Test.*,
      lockstep/client/**/*Test.*, lockstep/fault/**/*Test.*, lockstep/idioms/**/*Test.*,
      lockstep/objects/**/*Test.*, lockstep/project/**/*Test.*, lockstep/recovery/**/*Test.*
    </process.tests>
    <!-- Not published. -->
    <maven.source.skip>true</maven.source.skip>
    <maven.javadoc.skip>true</maven.javadoc.skip>
    <maven.deploy.skip>true</maven.deploy.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.openjdk.jmh</groupId>
      <artifactId>jmh-core</artifactId>
      <version>${jmh.version}</version>
    </dependency>
    <dependency>
      <groupId>lockstep</groupId>
      <artifactId>lockstep-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>lockstep</groupId>
      <artifactId>lockstep-examples</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit-junit5</artifactId>
      <version>1.5.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.commonmark</groupId>
      <artifactId>commonmark-ext-gfm-tables</artifactId>
      <version>0.24.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.clojure</groupId>
      <artifactId>data.json</artifactId>
      <version>2.5.1</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>org.clojure</groupId>
          <artifactId>clojure</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.clojure</groupId>
      <artifactId>tools.logging</artifactId>
      <version>1.3.0</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>org.clojure</groupId>
          <artifactId>clojure</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <annotationProcessorPaths combine.children="append">
            <path>
              <groupId>org.openjdk.jmh</groupId>
              <artifactId>jmh-generator-annprocess</artifactId>
              <version>${jmh.version}</version>
            </path>
          </annotationProcessorPaths>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <!-- For SupportedVersionsTest. -->
            <id>copy-supported-versions</id>
            <phase>process-test-classes</phase>
            <goals><goal>copy</goal></goals>
            <configuration>
              <overWriteReleases>true</overWriteReleases>
              <artifactItems>
                <artifactItem>
                  <groupId>org.clojure</groupId>
                  <artifactId>clojure</artifactId>
                  <version>${oldest-clojure.version}</version>
                  <destFileName>oldest-clojure.jar</destFileName>
                </artifactItem>
                <artifactItem>
                  <groupId>org.clojure</groupId>
                  <artifactId>core.async</artifactId>
                  <version>${oldest-core-async.version}</version>
                  <destFileName>oldest-core.async.jar</destFileName>
                </artifactItem>
                <artifactItem>
                  <groupId>org.clojure</groupId>
                  <artifactId>clojure</artifactId>
                  <version>${newest-clojure.version}</version>
                  <destFileName>newest-clojure.jar</destFileName>
                </artifactItem>
                <artifactItem>
                  <groupId>org.clojure</groupId>
                  <artifactId>core.async</artifactId>
                  <version>${newest-core-async.version}</version>
                  <destFileName>newest-core.async.jar</destFileName>
                </artifactItem>
              </artifactItems>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
