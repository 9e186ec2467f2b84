#include "simulation/simulator/main/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "simulation/simulator/simulation.h"

namespace pairstore::simulation {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 300;

// In memory that a job shares with the parent, so it survives an abort.
struct JobState {
  struct Probe {
    // Points to a string literal, which has the same address in the parent.
    std::string_view name;
    uint64_t seed_count = 0;
  };

  uint64_t next_seed = 0;
  SeedTotals totals;
  std::array<Probe, 1024> probes;
};

void report_failure(JobState& job, std::string_view description) {
  fmt::print("seed {}: {}\n", job.next_seed, description);
  std::fflush(stdout);
  ++job.totals.failed_seed_count;
}

void record_result(JobState& job, const RunResult& result) {
  if (result.violation) report_failure(job, *result.violation);
  job.totals.request_count += result.request_count;
  job.totals.fault_count += result.fault_count;
  job.totals.simulated_time += result.simulated_time;
  for (const auto& [name, count] : result.probe_counts) {
    auto* probe = std::ranges::find_if(job.probes, [&](const JobState::Probe& entry) {
      return entry.name.empty() || entry.name == name;
    });
    PAIRSTORE_CHECK(probe != job.probes.end());
    *probe = {name, probe->seed_count + 1};
  }
}

pid_t start_job(JobState& job, uint64_t end_seed, size_t seed_step, Mutation mutation) {
  const pid_t process_id = fork();
  PAIRSTORE_CHECK(process_id >= 0);
  if (process_id != 0) return process_id;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (; job.next_seed < end_seed; job.next_seed += seed_step) {
    alarm(kSeedTimeoutSeconds);
    record_result(job, run_seed(job.next_seed, mutation));
  }
  std::exit(EXIT_SUCCESS);
}

SeedSummary summarize_jobs(std::span<const JobState> jobs) {
  SeedSummary summary;
  for (const JobState& job : jobs) {
    summary.totals.failed_seed_count += job.totals.failed_seed_count;
    summary.totals.request_count += job.totals.request_count;
    summary.totals.fault_count += job.totals.fault_count;
    summary.totals.simulated_time += job.totals.simulated_time;
    for (const auto& [name, seed_count] : job.probes) {
      if (seed_count > 0) summary.seed_counts_by_probe[std::string(name)] += seed_count;
    }
  }
  return summary;
}

}  // namespace

SeedSummary run_seeds(uint64_t first_seed, uint64_t end_seed, size_t job_count, Mutation mutation) {
  void* memory = mmap(nullptr, job_count * sizeof(JobState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  PAIRSTORE_CHECK(memory != MAP_FAILED);
  const std::span jobs(static_cast<JobState*>(memory), job_count);
  std::map<pid_t, JobState*> running_jobs;
  for (JobState& job : jobs) {
    std::construct_at(&job)->next_seed = first_seed++;
    running_jobs[start_job(job, end_seed, job_count, mutation)] = &job;
  }

  while (!running_jobs.empty()) {
    int status = 0;
    const pid_t process_id = wait(&status);
    JobState& job = *running_jobs.at(process_id);
    running_jobs.erase(process_id);
    if (status == 0) continue;
    report_failure(job, WIFSIGNALED(status)
                            ? fmt::format("crash: {}", strsignal(WTERMSIG(status)))
                            : fmt::format("crash: exit status {}", WEXITSTATUS(status)));
    job.next_seed += job_count;
    if (job.next_seed < end_seed)
      running_jobs[start_job(job, end_seed, job_count, mutation)] = &job;
  }
  SeedSummary summary = summarize_jobs(jobs);
  munmap(memory, jobs.size_bytes());
  return summary;
}

}  // namespace pairstore::simulation
