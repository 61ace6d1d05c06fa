#![no_main]

use handoff_fuzz::subtrees::{check_pages, list_pages};

handoff_fuzz::define_target!(check_pages, list_pages);
