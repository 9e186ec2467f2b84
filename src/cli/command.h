// Subcommand registration. Wraps CLI11 so that only command.cc compiles it.
//
//   void add_example_command(Command& root) {
//     Command command = root.add_subcommand("example", "Show an example");
//     auto arguments = std::make_shared<ExampleArguments>();
//     command.add_option("VOLUME", arguments->volume_name, "Volume name").set_required();
//     command.set_cluster_action(
//         [arguments](const ClusterConfig& config) { return run_example(config, *arguments); });
//   }
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/task.h"
#include "config/config_file.h"
#include "runtime/runtime.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
class Option;
}  // namespace CLI

namespace pairstore {

// A handle to an option or a positional argument. A violated constraint gives exit status 2.
class Option {
 public:
  explicit Option(CLI::Option& option) : option_(&option) {}

  Option& set_required();
  Option& allow_many_values();
  Option& set_range(double minimum, double maximum);
  Option& set_choices(const std::vector<std::string>& choices);
  // Whether the command line contains this option. For use in an action.
  [[nodiscard]] bool is_given() const;

 private:
  friend class Command;

  CLI::Option* option_;
};

// A handle to a command. A name without leading dashes is a positional argument. Each value must
// outlive the command, and its initial content is the default.
class Command {
 public:
  // An action's error is printed to standard error and gives exit status 1.
  using Action = std::function<Status()>;
  using ClusterAction = std::function<Status(const ClusterConfig&)>;
  using ClusterTask = std::function<Task<Status>(Runtime&, const ClusterConfig&)>;
  struct Invocation;

  Command(CLI::App& app, Invocation& invocation) : app_(&app), invocation_(&invocation) {}

  Command add_subcommand(const std::string& name, const std::string& description);
  Command get_subcommand(const std::string& name);

  // T is std::string, std::vector<std::string>, uint32_t, uint64_t or double.
  template <typename T>
  Option add_option(const std::string& name, T& value, const std::string& description);
  Option add_size_option(const std::string& name, uint64_t& size_bytes,
                         const std::string& description);
  Option add_bandwidth_option(const std::string& name, uint64_t& bytes_per_second,
                              const std::string& description);
  Option add_duration_option(const std::string& name, Duration& duration,
                             const std::string& description);
  // Calls parse_value for each occurrence. Its error gives exit status 2.
  Option add_repeated_option(const std::string& name, const std::string& value_name,
                             std::function<Status(const std::string&)> parse_value,
                             const std::string& description);
  void add_flag(const std::string& name, bool& value, const std::string& description);
  void add_json_flag(bool& is_json);
  void require_exactly_one(const std::string& group_name, std::initializer_list<Option> options);

  void set_action(Action action);
  // Also adds --config and --token-file, and loads the cluster file before it calls action.
  void set_cluster_action(ClusterAction action,
                          AuthorityCertificate authority = AuthorityCertificate::kRequired);
  // The same for a command that only sends requests to the API. See cli/command_access.h.
  void set_api_action(ClusterAction action);
  // Adds and loads --config as set_cluster_action() does, then runs start_task on a new event loop.
  void set_cluster_task(ClusterTask start_task);

 private:
  CLI::App* app_;
  Invocation* invocation_;
};

using AddCommandFunction = void (*)(Command& root);

// Parses the command line, runs the selected action and returns the exit status.
int run_command_line(std::span<const AddCommandFunction> commands, int argc,
                     const char* const* argv);

}  // namespace pairstore
