// What the server answers about a chain of jobs.
import { Blamed, OpTime, ProfileSummary, Rows, Run, SlowStep } from "../api";
import { apiUrl, Url } from "../fetching";
import { Fields } from "../route";

export interface CountedJob extends Run {
  left_out: null;
  own_numbers: boolean;
  first: number;
  last: number;
  saved_steps: number;
  elapsed_ns: number;
  repeated: number;
  repeated_ns: number;
}

/** Under doubt it is not known whether a job counts. */
export type Job = CountedJob | (Run & { left_out?: string });

/** Where to find a step of the experiment. */
export interface StepInJob {
  generation: number;
  selector: string;
  barrier: string;
  run_generation: number;
}

export interface StepInJobs extends StepInJob {
  also_in: { selector: string }[];
}

export interface BlamedInJobs extends Blamed {
  of_nodes?: number;
  of_jobs: number;
  led_jobs: number;
  worst: Blamed["worst"] & StepInJob;
}

/** With no barrier's name, each job's main one is read. */
function ofSteps<Answer>(pattern: string, rest: (string | number)[], fields?: Fields): Url<Answer> {
  return apiUrl(["runs", pattern, "barriers", "-", ...rest], { ...fields, barrier: "" });
}

export const experimentApi = {
  jobs: (pattern: string): Url<Rows<Job>> => apiUrl(["runs", pattern, "jobs"]),
  blamed: (pattern: string, fields: Fields): Url<Rows<BlamedInJobs>> =>
    ofSteps(pattern, ["top"], fields),
  slowSteps: (pattern: string, fields: Fields): Url<Rows<SlowStep & StepInJob>> =>
    ofSteps(pattern, ["top"], fields),
  opTimes: (pattern: string, fields: Fields): Url<Rows<OpTime>> =>
    ofSteps(pattern, ["profile"], fields),
  summary: (pattern: string, fields: Fields): Url<Rows<ProfileSummary>> =>
    ofSteps(pattern, ["profile"], { ...fields, summary: "true" }),
  step: (pattern: string, step: number): Url<StepInJobs> => ofSteps(pattern, ["generations", step]),
  at: (pattern: string, time: string): Url<StepInJobs> => ofSteps(pattern, ["at"], { time }),
  download: (pattern: string, fields: Fields): string =>
    ofSteps(pattern, ["export"], { ...fields, by: "node" }),
};
