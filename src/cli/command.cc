#include "cli/command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>

#include "cli/command_access.h"
#include "config/units.h"
#include "protocol/process_control.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {

struct Command::Invocation {
  Action action;
  CommandInvocation command;
};

namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

template <typename T>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, T& value,
                               Result<T> (*parse_value)(std::string_view),
                               const std::string& description) {
  const auto assign = [name, &value, parse_value](const std::string& text) {
    const Result<T> parsed = parse_value(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    value = *parsed;
  };
  return app.add_option_function<std::string>(name, assign, description);
}

// CLI11 would read "010" as octal and wrap "-1" around.
template <typename T>
Result<T> parse_number(std::string_view text) {
  T number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error == std::errc() && end == text.end() && std::isfinite(number)) return number;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not a valid {}", text,
                    std::is_integral_v<T> ? "non-negative integer" : "number");
}

Result<Duration> parse_positive_duration(std::string_view text) {
  const Result<Duration> duration = parse_duration(text);
  if (duration != Duration::zero()) return duration;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is zero; use a positive duration", text);
}

void add_config_options(CLI::App& app, CommandInvocation& invocation) {
  app.add_option("--config", invocation.config_path, "Cluster file (default: $PAIRSTORE_CONFIG)")
      ->type_name("FILE");
  app.add_option("--token-file", invocation.token_path,
                 "File with your token (default: $PAIRSTORE_TOKEN, or else the cluster secret)")
      ->type_name("FILE");
}

void describe_command(const CLI::App& app, CommandInvocation& invocation) {
  invocation.name = app.get_name();
  for (const CLI::App* parent = app.get_parent(); parent->get_parent() != nullptr;
       parent = parent->get_parent()) {
    invocation.name.insert(0, parent->get_name() + " ");
  }
  for (const char* name : {"--accept-data-loss", "--from-disk-log"}) {
    const CLI::Option* option = app.get_option_no_throw(name);
    if (option != nullptr && option->count() > 0) invocation.accepts_data_loss = true;
  }
}

int report_usage_error(const CLI::App& root, const CLI::ParseError& error) {
  const CLI::App* command = &root;
  std::string command_path = root.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    command_path += " " + command->get_name();
  }
  // CLI11 reports a missing subcommand or option before the misspelled argument that caused it.
  const std::vector<std::string> unexpected = root.remaining(/*recurse=*/true);
  const std::string message =
      unexpected.empty() ? error.what() : fmt::format("unexpected argument '{}'", unexpected[0]);
  fmt::print(stderr, "pairstore: {}\nRun `{} --help` for usage.\n", message, command_path);
  return kExitUsage;
}

// Prints the subcommands or options that can follow all but the last of words.
Status print_completions(const CLI::App& root, const std::vector<std::string>& words) {
  const CLI::App* command = &root;
  for (size_t index = 0; index + 1 < words.size(); ++index) {
    const auto matches = command->get_subcommands(
        [&](const CLI::App* child) { return child->check_name(words[index]); });
    if (!matches.empty()) command = matches.front();
  }
  if (words.empty() || !words.back().starts_with('-')) {
    for (const CLI::App* child : command->get_subcommands({})) {
      if (!child->get_group().empty()) fmt::print("{}\n", child->get_name());
    }
    return {};
  }
  // An option group is a subcommand without a name.
  auto groups =
      command->get_subcommands([](const CLI::App* child) { return child->get_name().empty(); });
  groups.push_back(command);
  for (const CLI::App* group : groups) {
    for (const CLI::Option* option : group->get_options()) {
      for (const std::string& name : option->get_lnames()) fmt::print("--{}\n", name);
    }
  }
  return {};
}

Status run_action(const Command::Action& action) {
  try {
    Status status = action();
    if (!status || std::fflush(stdout) == 0) return status;
    return make_error(ErrorCode::kIoError, "cannot write to standard output: {}",
                      std::generic_category().message(errno));
  } catch (const std::system_error& error) {  // From std::filesystem and fmt::print.
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
}

}  // namespace

Option& Option::set_required() {
  option_->required()->default_str("");
  return *this;
}

Option& Option::allow_many_values() {
  option_->expected(1, -1)->allow_extra_args();
  return *this;
}

Option& Option::set_range(double minimum, double maximum) {
  const std::string range = fmt::format("from {} to {}", minimum, maximum);
  const auto check_range = [=](const std::string& text) {
    const Result<double> number = parse_number<double>(text);
    const bool is_valid = number && *number >= minimum && *number <= maximum;
    return is_valid ? "" : fmt::format("'{}' is not a number {}", text, range);
  };
  option_->check(check_range);
  return *this;
}

Option& Option::set_choices(const std::vector<std::string>& choices) {
  option_->transform(CLI::IsMember(choices, CLI::ignore_case));
  return *this;
}

bool Option::is_given() const { return option_->count() > 0; }

Command Command::get_subcommand(const std::string& name) {
  return {*app_->get_subcommand(name), *invocation_};
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  CLI::App* subcommand = app_->require_subcommand(1)->add_subcommand(name, description);
  return {*subcommand, *invocation_};
}

template <typename T>
Option Command::add_option(const std::string& name, T& value, const std::string& description) {
  if constexpr (std::is_arithmetic_v<T>) {
    return Option(*add_parsed_option(*app_, name, value, parse_number<T>, description)
                       ->type_name("NUMBER")
                       ->default_str(fmt::format("{}", value)));
  } else {
    CLI::Option* option = app_->add_option(name, value, description);
    if (option->get_positional()) option->type_name("");
    return Option(value.empty() ? *option : *option->capture_default_str());
  }
}

template Option Command::add_option(const std::string&, std::string&, const std::string&);
template Option Command::add_option(const std::string&, std::vector<std::string>&,
                                    const std::string&);
template Option Command::add_option(const std::string&, uint32_t&, const std::string&);
template Option Command::add_option(const std::string&, uint64_t&, const std::string&);
template Option Command::add_option(const std::string&, double&, const std::string&);

Option Command::add_size_option(const std::string& name, uint64_t& size_bytes,
                                const std::string& description) {
  return Option(*add_parsed_option(*app_, name, size_bytes, parse_size, description)
                     ->type_name("SIZE")
                     ->default_str(format_size(size_bytes)));
}

Option Command::add_bandwidth_option(const std::string& name, uint64_t& bytes_per_second,
                                     const std::string& description) {
  return Option(*add_parsed_option(*app_, name, bytes_per_second, parse_bandwidth, description)
                     ->type_name("SIZE"));
}

Option Command::add_duration_option(const std::string& name, Duration& duration,
                                    const std::string& description) {
  return Option(*add_parsed_option(*app_, name, duration, parse_positive_duration, description)
                     ->type_name("DURATION")
                     ->default_str(format_duration(duration)));
}

Option Command::add_repeated_option(const std::string& name, const std::string& value_name,
                                    std::function<Status(const std::string&)> parse_value,
                                    const std::string& description) {
  const auto parse_all = [name, parse_value = std::move(parse_value)](const CLI::results_t& texts) {
    for (const std::string& text : texts) {
      const Status parsed = parse_value(text);
      if (!parsed) throw CLI::ValidationError(name, parsed.error().message);
    }
    return true;
  };
  return Option(*app_->add_option(name, CLI::callback_t(parse_all), description)
                     ->type_name(value_name)
                     ->take_all());
}

void Command::add_flag(const std::string& name, bool& value, const std::string& description) {
  app_->add_flag(name, value, description);
}

void Command::add_json_flag(bool& is_json) { add_flag("--json", is_json, "Print JSON"); }

void Command::require_exactly_one(const std::string& group_name,
                                  std::initializer_list<Option> options) {
  CLI::Option_group* group = app_->add_option_group(group_name);
  for (const Option& option : options) group->add_option(option.option_);
  group->require_option(1);
}

void Command::set_action(Action action) {
  app_->callback(
      [invocation = invocation_, action = std::move(action)] { invocation->action = action; });
}

void Command::set_cluster_action(ClusterAction action, AuthorityCertificate authority) {
  add_config_options(*app_, invocation_->command);
  app_->callback([app = app_, invocation = invocation_, action = std::move(action), authority] {
    if (invocation->command.config_path.empty()) {
      throw CLI::ValidationError("no cluster file; pass --config FILE or set PAIRSTORE_CONFIG");
    }
    describe_command(*app, invocation->command);
    invocation->command.authority = authority;
    invocation->action = [invocation, action]() -> Status {
      const Result<ClusterConfig> config = load_command_config(invocation->command);
      return config ? action(*config) : forward_error(config);
    };
  });
}

void Command::set_api_action(ClusterAction action) {
  set_cluster_action(std::move(action));
  app_->preparse_callback(
      [invocation = invocation_](size_t) { invocation->command.uses_api = true; });
}

void Command::set_cluster_task(ClusterTask start_task) {
  set_cluster_action([start_task = std::move(start_task)](const ClusterConfig& config) -> Status {
    const auto runtime = UringRuntime::create();
    return runtime ? (*runtime)->run_task(start_task(**runtime, config)) : forward_error(runtime);
  });
}

int run_command_line(std::span<const AddCommandFunction> commands, int argc,
                     const char* const* argv) {
  CLI::App app("Block storage on high-availability controller pairs", "pairstore");
  app.set_version_flag("--version", fmt::format("pairstore {}", get_program_version()));
  app.get_formatter()->column_width(36);
  Command::Invocation invocation;
  if (const char* path = std::getenv("PAIRSTORE_CONFIG")) invocation.command.config_path = path;
  invocation.command.command_line =
      fmt::format("{}", fmt::join(argv + std::min(argc, 1), argv + argc, " "));
  add_config_options(app, invocation.command);
  Command root(app, invocation);
  for (const AddCommandFunction add_command : commands) add_command(root);
  std::vector<std::string> words;
  Command complete(*app.add_subcommand("complete")->group(""), invocation);
  complete.add_option("WORD", words, "The command line up to the word to complete");
  complete.set_action([&] { return print_completions(app, words); });

  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& help_or_version) {
    return app.exit(help_or_version);
  } catch (const CLI::ParseError& error) {
    return report_usage_error(app, error);
  }
  const Status status = run_action(invocation.action);
  if (status) return 0;
  std::ignore = std::fflush(stdout);
  fmt::print(stderr, "pairstore: {}\n", status.error().message);
  return kExitFailure;
}

}  // namespace pairstore
