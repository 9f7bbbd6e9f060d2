<?xml version="1.0" encoding="UTF-8"?>
<!-- Runs before each module's build, and deletes the stale files that Maven would keep. -->
<project default="delete-stale-output">
  <macrodef name="delete-stale-files">
    <attribute name="sources"/>
    <attribute name="output"/>
    <sequential>
      <!-- The copies of resources and Clojure files that were deleted or renamed. JMH generates the two lists. -->
      <delete>
        <fileset dir="@{output}" erroronmissingdir="false"
                 excludes="**/*.class META-INF/BenchmarkList META-INF/CompilerHints">
          <none>
            <present targetdir="@{sources}/resources"/>
            <present targetdir="@{sources}/clojure"/>
          </none>
        </fileset>
      </delete>
      <!-- A file that is edited during a compilation is older than its stale class, but newer than the marker. -->
      <dependset>
        <srcfileset dir="@{sources}/java" erroronmissingdir="false"/>
        <targets>
          <fileset dir="@{output}" erroronmissingdir="false" includes="**/*.class"/>
          <file file="@{output}.started"/>
        </targets>
      </dependset>
      <touch mkdirs="true" verbose="false">
        <restrict>
          <file file="@{output}.started"/>
          <not xmlns="antlib:org.apache.tools.ant.types.resources.selectors"><exists/></not>
        </restrict>
      </touch>
    </sequential>
  </macrodef>

  <target name="delete-stale-output">
    <delete-stale-files sources="src/main" output="${project.build.outputDirectory}"/>
    <delete-stale-files sources="src/test" output="${project.build.testOutputDirectory}"/>
  </target>
</project>
