#include "runtime/job_pool.h"

#include <gtest/gtest.h>

#include "simulation/runtime/world.h"

namespace pairstore {
namespace {

class JobPoolTest : public testing::Test {
 protected:
  struct NamedJob final : JobPool::Job {
    NamedJob(JobPoolTest& job_test, char job_name) : test(job_test), name(job_name) {}

    void run(Runtime& /*runtime*/) override { test.run_names_ += name; }
    void complete() override { test.completed_names_ += name; }

    JobPoolTest& test;
    char name;
  };

  void submit_jobs(JobPool::Queue& queue, std::string_view names, JobPool::Order order) {
    for (const char name : names) {
      queue.submit_job(jobs_[name] = std::make_shared<NamedJob>(*this, name), order);
    }
  }

  simulation::World world_;
  JobPool pool_{world_.add_process("node"), "test", /*core_count=*/1};
  std::shared_ptr<JobPool::Queue> hosts_ = pool_.create_queue();
  std::map<char, std::shared_ptr<NamedJob>> jobs_;
  std::string run_names_;
  std::string completed_names_;
};

TEST_F(JobPoolTest, OrderedJobsPrecedeTheNewestOfTheOthers) {
  submit_jobs(*hosts_, "abc", JobPool::Order::kNewestFirst);
  submit_jobs(*hosts_, "12", JobPool::Order::kOldestFirst);
  world_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(completed_names_, "12cba");
}

TEST_F(JobPoolTest, QueuesTakeTurns) {
  submit_jobs(*hosts_, "abcd", JobPool::Order::kOldestFirst);
  submit_jobs(*pool_.create_queue(), "P", JobPool::Order::kNewestFirst);
  world_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(completed_names_, "aPbcd");
}

TEST_F(JobPoolTest, ReleasedJobIsCancelledBeforeAndAfterItsRun) {
  submit_jobs(*hosts_, "abc", JobPool::Order::kOldestFirst);
  jobs_.erase('b');
  ASSERT_TRUE(world_.run_until([this] { return run_names_ == "a"; }));
  jobs_.erase('a');
  world_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(run_names_, "ac");
  EXPECT_EQ(completed_names_, "c");
}

TEST_F(JobPoolTest, JobsRunAfterTheThreadsHaveStopped) {
  for (const std::string_view names : {"a", "b"}) {
    submit_jobs(*hosts_, names, JobPool::Order::kOldestFirst);
    world_.run_for(std::chrono::minutes(1));
  }
  EXPECT_EQ(completed_names_, "ab");
}

}  // namespace
}  // namespace pairstore
