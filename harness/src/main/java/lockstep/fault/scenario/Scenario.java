package lockstep.fault.scenario;

import lockstep.fault.run.ScenarioRun;

/** A load and a sequence of faults. It fails by throwing, or through the run's report. */
public interface Scenario {
  void execute(ScenarioRun run) throws Exception;
}
