#include "record_check/checker/record.h"

#include <algorithm>
#include <cstdlib>
#include <sstream>

namespace pairstore::record_check {
namespace {

// Reads the fields that follow a line's type.
class LineParser {
 public:
  explicit LineParser(std::string& line) : cursor_(line.data() + 1) {}

  uint64_t parse_number() { return std::strtoull(cursor_, &cursor_, 10); }
  int64_t parse_time(const Record& record) {
    return static_cast<int64_t>(parse_number()) - record.origin_time;
  }
  RequestKind parse_kind() {
    cursor_ += 2;
    return static_cast<RequestKind>(cursor_[-1]);
  }
  void parse_runs(Attempt& attempt) {
    for (uint64_t end_sector = attempt.first_sector; *cursor_ != '\0';) {
      end_sector += parse_number();
      attempt.runs.push_back({.end_sector = end_sector, .value = parse_number()});
    }
  }

 private:
  char* cursor_;
};

void add_attempt(Record& record, const Client& client, LineParser& parser) {
  Attempt& attempt = record.attempts.emplace_back(Attempt{
      .id = parser.parse_number(),
      .client = &client,
      .kind = parser.parse_kind(),
  });
  attempt.first_sector = parser.parse_number();
  attempt.sector_count = static_cast<uint32_t>(parser.parse_number());
  attempt.intended_time = parser.parse_time(record);
  attempt.start_time = parser.parse_time(record);
  parser.parse_runs(attempt);
  record.attempts_by_id[attempt.id] = &attempt;
}

void add_line(Record& record, Client& client, std::string& line) {
  LineParser parser(line);
  const char type = line[0];
  if (type == 'I') {
    add_attempt(record, client, parser);
  } else if (type == 'L') {
    record.attempts_by_id.at(parser.parse_number())->outcome = Outcome::kLost;
  } else if (type == 'C' || type == 'U') {
    Attempt& attempt = *record.attempts_by_id.at(parser.parse_number());
    attempt.end_time = parser.parse_time(record);
    if (type == 'C') attempt.outcome = static_cast<Outcome>(parser.parse_number());
    parser.parse_runs(attempt);
  } else if (type == 'E') {
    const auto predecessor_id = static_cast<uint32_t>(parser.parse_number());
    record.fence_times[predecessor_id] = parser.parse_time(record);
  } else if (type == 'X') {
    const int64_t time = parser.parse_time(record);
    client.failures.push_back(fmt::format("at {}:{}", time, line.substr(line.find(' ', 2))));
  }
}

}  // namespace

uint64_t Attempt::get_value(uint64_t sector) const {
  const auto run = std::ranges::upper_bound(runs, sector, {}, &ValueRun::end_sector);
  return run == runs.end() ? kUnknownValue : run->value;
}

std::string Attempt::to_string() const {
  return fmt::format("[{}, {}] {} {} of {} client {}, sectors {}+{}", start_time,
                     end_time == kUnknownOutcome ? "?" : std::to_string(end_time),
                     static_cast<char>(kind), id, client->protocol, client->id, first_sector,
                     sector_count);
}

void Record::add_events(std::istream& input) {
  for (std::string line; std::getline(input, line);) {
    std::istringstream fields(line);
    std::string type;
    std::string name;
    fields >> type;
    if (type == "origin") fields >> origin_time;
    if (type == "full_pool") accepts_no_space = true;
    if (type == "parent" && fields >> name)
      fields >> parents[name].history >> parents[name].snapshot;
    if (Interval command;
        type == "snapshot" && fields >> name >> command.start_time >> command.end_time) {
      snapshot_commands[name] = {command.start_time - origin_time, command.end_time - origin_time};
    }
  }
}

void Record::add_client(std::istream& input) {
  Client& client = clients.emplace_back();
  std::string line;
  std::getline(input, line);
  std::istringstream(line) >> line >> client.history >> client.protocol >> client.id >>
      client.snapshot;
  while (std::getline(input, line) && !input.eof()) add_line(*this, client, line);
}

const Attempt* Record::find_attempt(uint64_t id) const {
  const auto entry = attempts_by_id.find(id);
  return entry == attempts_by_id.end() ? nullptr : entry->second;
}

}  // namespace pairstore::record_check
