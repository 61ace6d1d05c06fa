#![no_main]

use handoff_fuzz::increments::{check_increment, list_increments};

handoff_fuzz::define_target!(check_increment, list_increments);
